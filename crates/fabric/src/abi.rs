//! The part of libfabric's binary interface that is used, which is the same in 1.x and 2.x.
//!
//! Its calls are inline functions over these tables, and the project's own binding links the library at build time.
//! A structure that the library allocates is declared only as far as its last field that is used.

use std::ffi::{c_char, c_int, c_void};

pub const VERSION: u32 = 1 << 16 | 9;

pub const MSG: u64 = 1 << 1;
pub const RECV: u64 = 1 << 10;
pub const SEND: u64 = 1 << 11;
pub const SOURCE: u64 = 1 << 57;
pub const CONTEXT: u64 = 1 << 59;
pub const CONTEXT2: u64 = 1 << 52;
pub const MR_LOCAL: c_int = 1 << 2;
pub const MR_VIRT_ADDR: c_int = 1 << 4;
pub const MR_ALLOCATED: c_int = 1 << 5;
pub const MR_PROV_KEY: c_int = 1 << 6;
pub const MR_ENDPOINT: c_int = 1 << 9;
pub const EP_RDM: c_int = 3;
pub const THREAD_DOMAIN: c_int = 3;
pub const PROGRESS_MANUAL: c_int = 2;
pub const RM_ENABLED: c_int = 2;
pub const CQ_FORMAT_MSG: c_int = 2;
pub const WAIT_NONE: c_int = 0;
pub const WAIT_FD: c_int = 3;
pub const GETWAIT: c_int = 5;
pub const ENABLE: c_int = 6;
pub const ADDR_UNSPEC: u64 = u64::MAX;
pub const AGAIN: isize = -libc::EAGAIN as isize;
pub const ERROR_AVAILABLE: isize = -259;

pub type Opaque = *mut c_void;

#[repr(C)]
pub struct Info {
    _next: Opaque,
    pub caps: u64,
    pub mode: u64,
    _addresses_and_handle: [usize; 6],
    pub tx_attr: *mut TxAttr,
    pub rx_attr: *mut RxAttr,
    pub ep_attr: *mut EpAttr,
    pub domain_attr: *mut DomainAttr,
    pub fabric_attr: *mut FabricAttr,
}

#[repr(C)]
pub struct TxAttr {
    _flags: [u64; 5],
    pub inject_size: usize,
}

#[repr(C)]
pub struct RxAttr {
    _flags: [u64; 5],
    _total_buffered_recv: usize,
    pub size: usize,
}

#[repr(C)]
pub struct EpAttr {
    pub kind: c_int,
    _protocol: [u32; 2],
    pub max_msg_size: usize,
}

#[repr(C)]
pub struct DomainAttr {
    _domain: Opaque,
    pub name: *const c_char,
    pub threading: c_int,
    _control_progress: c_int,
    pub data_progress: c_int,
    pub resource_mgmt: c_int,
    pub av_type: c_int,
    pub mr_mode: c_int,
}

#[repr(C)]
pub struct FabricAttr {
    _fabric_and_name: [Opaque; 2],
    pub prov_name: *const c_char,
}

#[derive(Default)]
#[repr(C)]
pub struct AvAttr {
    pub kind: c_int,
    pub rest: [usize; 5],
}

#[derive(Default)]
#[repr(C)]
pub struct CqAttr {
    pub size: usize,
    pub flags: u64,
    pub format: c_int,
    pub wait_obj: c_int,
    pub rest: [usize; 2],
}

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct CqEntry {
    pub context: usize,
    pub flags: u64,
    pub len: usize,
}

/// With room for what later versions have added.
#[derive(Default)]
#[repr(C)]
pub struct CqError {
    pub entry: CqEntry,
    pub rest: [u64; 13],
}

#[repr(C)]
pub struct Fid {
    _class_and_context: [usize; 2],
    pub ops: &'static FidOps,
}

#[repr(C)]
pub struct FidOps {
    _size: usize,
    pub close: unsafe extern "C" fn(*mut Fid) -> c_int,
    pub bind: unsafe extern "C" fn(*mut Fid, *mut Fid, u64) -> c_int,
    pub control: unsafe extern "C" fn(*mut Fid, c_int, Opaque) -> c_int,
}

#[repr(C)]
pub struct Object<Ops: 'static> {
    _fid: Fid,
    pub ops: &'static Ops,
}

pub type Fabric = Object<FabricOps>;
pub type Av = Object<AvOps>;
pub type Cq = Object<CqOps>;

#[repr(C)]
pub struct FabricOps {
    _size: usize,
    pub domain: unsafe extern "C" fn(*mut Fabric, *mut Info, *mut *mut Domain, Opaque) -> c_int,
    _unused: [usize; 3],
    pub trywait: unsafe extern "C" fn(*mut Fabric, *mut *mut Fid, c_int) -> c_int,
}

#[repr(C)]
pub struct Domain {
    _fid: Fid,
    pub ops: &'static DomainOps,
    pub mr: &'static MrOps,
}

#[repr(C)]
pub struct DomainOps {
    _size: usize,
    pub av_open: unsafe extern "C" fn(*mut Domain, *mut AvAttr, *mut *mut Av, Opaque) -> c_int,
    pub cq_open: unsafe extern "C" fn(*mut Domain, *mut CqAttr, *mut *mut Cq, Opaque) -> c_int,
    pub endpoint: unsafe extern "C" fn(*mut Domain, *mut Info, *mut *mut Ep, Opaque) -> c_int,
}

#[repr(C)]
pub struct MrOps {
    _size: usize,
    /// The four numbers are access, offset, key and flags.
    pub reg: unsafe extern "C" fn(*mut Fid, Opaque, usize, u64, u64, u64, u64, *mut *mut Mr, Opaque) -> c_int,
}

#[repr(C)]
pub struct Mr {
    _fid: Fid,
    pub descriptor: Opaque,
}

#[repr(C)]
pub struct AvOps {
    _size: usize,
    pub insert: unsafe extern "C" fn(*mut Av, *const u8, usize, *mut u64, u64, Opaque) -> c_int,
}

#[repr(C)]
pub struct CqOps {
    _size: usize,
    pub read: unsafe extern "C" fn(*mut Cq, *mut CqEntry, usize) -> isize,
    _readfrom: usize,
    pub readerr: unsafe extern "C" fn(*mut Cq, *mut CqError, u64) -> isize,
}

#[repr(C)]
pub struct Ep {
    _fid: Fid,
    _ops: Opaque,
    pub cm: &'static CmOps,
    pub msg: &'static MsgOps,
}

#[repr(C)]
pub struct CmOps {
    _size_and_setname: [usize; 2],
    pub getname: unsafe extern "C" fn(*mut Fid, *mut u8, *mut usize) -> c_int,
}

/// Takes the buffer, its length and its descriptor, the peer, and the context.
pub type Transfer = unsafe extern "C" fn(*mut Ep, *mut u8, usize, Opaque, u64, Opaque) -> isize;

#[repr(C)]
pub struct MsgOps {
    _size: usize,
    pub recv: Transfer,
    _other_receives: [usize; 2],
    pub send: Transfer,
    _other_sends: [usize; 2],
    pub inject: unsafe extern "C" fn(*mut Ep, *mut u8, usize, u64) -> isize,
}
