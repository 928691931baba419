# A paused launcher and a resume printed the same lines

## How it showed

An independent test of the operator's tools found it. The launcher was paused over a stop and a resume.

## Cause

It went on collecting what the next leg had taken over.

## Fix

A collector takes nothing more once its job has been stopped and resumed.

## Test

`tests/cases/check build operator/paused-launcher-and-resume-print-the-same-lines`
