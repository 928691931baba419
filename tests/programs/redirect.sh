#!/bin/sh
# What job scripts do to give a rank a log of its own.
exec "$@" >printed 2>&1
