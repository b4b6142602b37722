# One allocator
