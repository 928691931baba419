# AddressSanitizer did not start

The documents admitted it. Its runtime refuses to follow another library, and Regrow's is preloaded. The library now defines `__asan_default_options`, which turns that check off.

The test is `a_program_with_the_address_sanitizer_runs`.
