/* Version 1 of a library, for tests in which machines differ. */
int tide_version = 1;
