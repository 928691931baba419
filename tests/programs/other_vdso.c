/* Preloaded, it makes the process's vdso look like that of another kernel: the function $VDSO_LACKS seems to be empty. */
#include <elf.h>
#include <fcntl.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <unistd.h>

__attribute__((constructor)) static void change_vdso(void) {
    char *vdso = (char *)getauxval(AT_SYSINFO_EHDR);
    Elf64_Ehdr *header = (Elf64_Ehdr *)vdso;
    Elf64_Shdr *sections = (Elf64_Shdr *)(vdso + header->e_shoff), *section = sections;
    while (section->sh_type != SHT_DYNSYM) section++;
    Elf64_Sym *symbol = (Elf64_Sym *)(vdso + section->sh_offset);
    while (strcmp(vdso + sections[section->sh_link].sh_offset + symbol->st_name, getenv("VDSO_LACKS"))) symbol++;
    Elf64_Xword size = 0;
    int memory = open("/proc/self/mem", O_WRONLY);
    if (pwrite(memory, &size, sizeof size, (off_t)&symbol->st_size) != sizeof size) abort();
    close(memory);
}
