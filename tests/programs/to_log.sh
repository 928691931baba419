#!/bin/sh
exec "$@" >log
