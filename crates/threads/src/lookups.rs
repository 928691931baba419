//! What the name service does to answer a question is the machine's affair, so none of it is recorded.
//!
//! Its caches and connections decide how often it reads a clock or looks at a file, and a successor has others.

use regrow_snapshot::owners::hidden_definition;
use std::cell::Cell;
use std::ffi::CStr;
use std::sync::atomic::AtomicUsize;

thread_local!(static IS_UNDER_WAY: Cell<bool> = const { Cell::new(false) });

pub fn is_under_way() -> bool {
    IS_UNDER_WAY.get()
}

pub fn with<T>(is_lookup: bool, action: impl FnOnce() -> T) -> T {
    let before = IS_UNDER_WAY.replace(is_lookup);
    let result = action();
    IS_UNDER_WAY.set(before);
    result
}

/// Each function is followed by a name for each of its arguments, which are passed on whatever their types.
macro_rules! lookups {
    ($($($name:ident)+: $arguments:tt;)*) => { $($(lookups!($name $arguments);)+)* };
    ($name:ident ($($argument:ident)*)) => {
        #[unsafe(no_mangle)]
        unsafe extern "C" fn $name($($argument: usize),*) -> usize {
            type Call = unsafe extern "C" fn($($argument: usize),*) -> usize;
            static HIDDEN: AtomicUsize = AtomicUsize::new(0);
            // SAFETY: the name's only NUL is its last byte, and the caller passes what the function of that name expects.
            // A thread that is cancelled in it unwinds through these frames, which have nothing to drop.
            unsafe {
                let name = CStr::from_bytes_with_nul_unchecked(concat!(stringify!($name), "\0").as_bytes());
                let hidden = std::mem::transmute::<usize, Call>(hidden_definition(name, &HIDDEN));
                with(true, || hidden($($argument),*))
            }
        }
    };
}

lookups! {
    setpwent getpwent endpwent setgrent getgrent endgrent getlogin: ();
    getpwuid getpwnam getgrgid getgrnam gethostbyname cuserid: (a);
    gethostbyname2 getlogin_r initgroups getservbyname getservbyport: (a b);
    gethostbyaddr: (a b c);
    getpwent_r getgrent_r getgrouplist getaddrinfo innetgr: (a b c d);
    getpwuid_r getpwnam_r getgrgid_r getgrnam_r: (a b c d e);
    gethostbyname_r getservbyname_r getservbyport_r: (a b c d e f);
    gethostbyname2_r getnameinfo: (a b c d e f g);
    gethostbyaddr_r: (a b c d e f g h);
}
