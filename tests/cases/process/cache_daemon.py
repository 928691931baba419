"""As much of nscd as the C library needs: it hands out its cache of users, which is empty, and answers nothing else."""
import socket
import struct
import sys
import time

GET_CACHE_OF_USERS, BUCKETS, ROOM = 11, 211, 216064


def write_cache(cache):
    """nscd keeps a time and its counts of lookups in the header."""
    header = struct.pack("4iq16x6i7Q", 2, 120, 0, 1, int(time.time()), BUCKETS, ROOM, 0, 0, 0, 0, 0, 0, time.time_ns() % 10 ** 9, 0, 0, 0, 0)
    cache.write(header + b"\xff" * (4 * BUCKETS + 4) + bytes(ROOM))
    cache.flush()


def serve(cache):
    service = socket.socket(socket.AF_UNIX)
    service.bind("/var/run/nscd/socket")
    service.listen()
    while True:
        with service.accept()[0] as caller:
            request = caller.recv(1024)
            if request[4:8] == struct.pack("i", GET_CACHE_OF_USERS):
                socket.send_fds(caller, [b"passwd\0"], [cache.fileno()])


is_daemon = sys.argv[1] != "count-a-lookup"
with open("/var/cache/nscd/passwd", "wb" if is_daemon else "r+b") as file:
    write_cache(file)
if is_daemon:
    with open("/var/cache/nscd/passwd", "rb") as file:
        serve(file)
