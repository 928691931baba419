/* Listens to every packet of its network until BYTES have passed, and prints how many of them held TEXT.
 *
 * usage: eavesdrop TEXT BYTES */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <linux/if_ether.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

int main(int argc, char **argv) {
    if (argc != 3) return 2;
    static char packet[1 << 17];
    int listener = socket(AF_PACKET, SOCK_RAW, htons(ETH_P_ALL)), found = 0;
    for (long left = atol(argv[2]), length; left > 0; left -= length) {
        if ((length = recv(listener, packet, sizeof packet, 0)) < 0) return perror("eavesdrop"), 1;
        found += memmem(packet, length, argv[1], strlen(argv[1])) != NULL;
    }
    printf("%d", found);
}
