"""What compiled kernels are written with: the compiler and its cache, arrays and vectors."""
