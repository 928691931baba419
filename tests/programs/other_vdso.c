/* Preloaded, it makes the process's vdso look like that of another kernel: an alias that the C library does not use has another name. */
#include <elf.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <unistd.h>

__attribute__((constructor)) static void change_vdso(void) {
    char *vdso = (char *)getauxval(AT_SYSINFO_EHDR);
    Elf64_Ehdr *header = (Elf64_Ehdr *)vdso;
    Elf64_Shdr *section = (Elf64_Shdr *)(vdso + header->e_shoff);
    while (section->sh_type != SHT_DYNSYM) section++;
    Elf64_Sym *symbol = (Elf64_Sym *)(vdso + section->sh_offset);
    while (ELF64_ST_BIND(symbol->st_info) != STB_WEAK) symbol++;
    Elf64_Word name = symbol->st_name + 1;
    int memory = open("/proc/self/mem", O_WRONLY);
    if (pwrite(memory, &name, sizeof name, (off_t)&symbol->st_name) != sizeof name) abort();
    close(memory);
}
