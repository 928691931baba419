/* A library whose function NAME returns BUILD, times that of the library which it needs, if any. */
#ifdef NEEDS
int NEEDS(void);
int NAME(void) { return BUILD * NEEDS(); }
#else
int NAME(void) { return BUILD; }
#endif
