# A damaged length was believed

## How it showed

An independent review found that one flipped bit in a frame's length was not noticed until up to 1 MiB more had come. A job that is blocked sends a few bytes a second, so it would have stood still for hours. It was not seen in a job.

## Cause

A frame's only check was at its end, and the length said where that was.

## Fix

The length is followed by a check of its own, and a wrong one ends the connection at once (`transport/src/frame`).

## Cost

Four more bytes in each frame, and a new version of the wire protocol.

## Test

`a_flipped_bit_in_a_length_is_noticed_at_once` in `crates/transport/src/frame/tests.rs`.
