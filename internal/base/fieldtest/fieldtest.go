// Package fieldtest builds the input of a codec's round-trip test, so that the test covers fields that are added later.
package fieldtest

import (
	"fmt"
	"reflect"
	"time"
)

// FillFields returns a value without a zero field. Each slice and map has one element, each number is 1, and each
// string is the name of its field. It panics for an unexported field, and for one of any other kind.
func FillFields[T any]() (value T) {
	fillValue(reflect.ValueOf(&value).Elem(), "value")
	return value
}

func fillValue(value reflect.Value, name string) {
	switch kind := value.Kind(); {
	case value.Type() == reflect.TypeFor[time.Time]():
		value.Set(reflect.ValueOf(time.Unix(1, 1).UTC()))
	case kind == reflect.Struct:
		for i := range value.NumField() {
			fillValue(value.Field(i), value.Type().Field(i).Name)
		}
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem(), name)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0), name)
	case kind == reflect.Array:
		fillValue(value.Index(0), name)
	case kind == reflect.Map:
		key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
		fillValue(key, name)
		fillValue(element, name)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(key, element)
	case kind == reflect.String:
		value.SetString(name)
	case kind == reflect.Bool:
		value.SetBool(true)
	case value.CanFloat():
		value.SetFloat(1)
	case value.CanInt():
		value.SetInt(1)
	case value.CanUint():
		value.SetUint(1)
	default:
		panic(fmt.Sprintf("field %s has the unsupported type %v", name, value.Type()))
	}
}
