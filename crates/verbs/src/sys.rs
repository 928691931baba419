//! What is used of `infiniband/verbs.h`. A structure that the library allocates is declared only as far as it is read.

use std::ffi::{c_char, c_int, c_uint, c_void};

pub const PORT_ACTIVE: c_uint = 4;
pub const LINK_LAYER_ETHERNET: u8 = 2;
pub const GID_TYPE_ROCE_V2: u32 = 2;
pub const ACCESS_LOCAL_WRITE: c_int = 1;
pub const ACCESS_REMOTE_WRITE: c_int = 2;
pub const ACCESS_REMOTE_READ: c_int = 4;
pub const QPT_RC: c_uint = 2;
pub const QPS_INIT: c_uint = 1;
pub const QPS_RTR: c_uint = 2;
pub const QPS_RTS: c_uint = 3;
pub const QP_STATE: c_int = 1;
pub const QP_ACCESS_FLAGS: c_int = 1 << 3;
pub const QP_PKEY_INDEX: c_int = 1 << 4;
pub const QP_PORT: c_int = 1 << 5;
pub const QP_AV: c_int = 1 << 7;
pub const QP_PATH_MTU: c_int = 1 << 8;
pub const QP_TIMEOUT: c_int = 1 << 9;
pub const QP_RETRY_CNT: c_int = 1 << 10;
pub const QP_RNR_RETRY: c_int = 1 << 11;
pub const QP_RQ_PSN: c_int = 1 << 12;
pub const QP_MAX_QP_RD_ATOMIC: c_int = 1 << 13;
pub const QP_MIN_RNR_TIMER: c_int = 1 << 15;
pub const QP_SQ_PSN: c_int = 1 << 16;
pub const QP_MAX_DEST_RD_ATOMIC: c_int = 1 << 17;
pub const QP_DEST_QPN: c_int = 1 << 20;
pub const WR_RDMA_WRITE: c_uint = 0;
pub const WR_RDMA_READ: c_uint = 4;
pub const SEND_SIGNALED: c_uint = 2;
pub const SEND_INLINE: c_uint = 8;

pub type Device = c_void;
pub type Pd = c_void;
pub type Cq = c_void;
pub type PollCq = unsafe extern "C" fn(*mut Cq, c_int, *mut Wc) -> c_int;
pub type PostSend = unsafe extern "C" fn(*mut Qp, *const SendWr, *mut *const SendWr) -> c_int;

#[repr(C)]
pub struct Context {
    _before: [usize; 12],
    pub poll_cq: PollCq,
    _between: [usize; 13],
    pub post_send: PostSend,
    _after: [usize; 6],
    pub cmd_fd: c_int,
    pub async_fd: c_int,
}

#[repr(C)]
pub struct Qp {
    _before: [u32; 13],
    pub qp_num: u32,
}

#[repr(C)]
pub struct Mr {
    _before: [u32; 9],
    pub lkey: u32,
    pub rkey: u32,
}

#[repr(C)]
#[derive(Default)]
pub struct PortAttr {
    pub state: c_uint,
    _max_mtu: c_uint,
    pub active_mtu: c_uint,
    pub gid_tbl_len: c_int,
    _counters: [u16; 9],
    pub lid: u16,
    _between: [u8; 10],
    pub link_layer: u8,
    /// Later versions have more.
    _after: [u32; 4],
}

#[repr(C, align(8))]
#[derive(Clone, Copy, Default)]
pub struct GidEntry {
    pub gid: [u8; 16],
    pub gid_index: u32,
    _port_num: u32,
    pub gid_type: u32,
    _ndev_ifindex: u32,
}

#[repr(C, align(8))]
#[derive(Default)]
pub struct GlobalRoute {
    pub dgid: [u8; 16],
    pub flow_label: u32,
    pub sgid_index: u8,
    pub hop_limit: u8,
    pub traffic_class: u8,
}

#[repr(C)]
#[derive(Default)]
pub struct AhAttr {
    pub grh: GlobalRoute,
    pub dlid: u16,
    pub sl: u8,
    pub src_path_bits: u8,
    pub static_rate: u8,
    pub is_global: u8,
    pub port_num: u8,
}

#[repr(C)]
#[derive(Default)]
pub struct QpCap {
    pub max_send_wr: u32,
    pub max_recv_wr: u32,
    pub max_send_sge: u32,
    pub max_recv_sge: u32,
    pub max_inline_data: u32,
}

#[repr(C)]
pub struct QpInitAttr {
    pub qp_context: usize,
    pub send_cq: *mut Cq,
    pub recv_cq: *mut Cq,
    pub srq: usize,
    pub cap: QpCap,
    pub qp_type: c_uint,
    pub sq_sig_all: c_int,
}

#[repr(C)]
#[derive(Default)]
pub struct QpAttr {
    pub qp_state: c_uint,
    pub cur_qp_state: c_uint,
    pub path_mtu: c_uint,
    pub path_mig_state: c_uint,
    pub qkey: u32,
    pub rq_psn: u32,
    pub sq_psn: u32,
    pub dest_qp_num: u32,
    pub qp_access_flags: c_int,
    pub cap: QpCap,
    pub ah_attr: AhAttr,
    pub alt_ah_attr: AhAttr,
    pub pkey_index: u16,
    pub alt_pkey_index: u16,
    pub en_sqd_async_notify: u8,
    pub sq_draining: u8,
    pub max_rd_atomic: u8,
    pub max_dest_rd_atomic: u8,
    pub min_rnr_timer: u8,
    pub port_num: u8,
    pub timeout: u8,
    pub retry_cnt: u8,
    pub rnr_retry: u8,
    pub alt_port_num: u8,
    pub alt_timeout: u8,
    pub rate_limit: u32,
}

#[repr(C)]
pub struct Sge {
    pub addr: u64,
    pub length: u32,
    pub lkey: u32,
}

#[repr(C)]
pub struct SendWr {
    pub wr_id: u64,
    pub next: usize,
    pub sg_list: *const Sge,
    pub num_sge: c_int,
    pub opcode: c_uint,
    pub send_flags: c_uint,
    pub imm_data: u32,
    pub remote_addr: u64,
    pub rkey: u32,
    pub for_other_opcodes: std::mem::MaybeUninit<[u64; 9]>,
}

#[repr(C)]
#[derive(Clone, Copy, Default)]
pub struct Wc {
    pub wr_id: u64,
    pub status: c_uint,
    _after: [u32; 9],
}

macro_rules! functions {
    ($(fn $name:ident($($argument:ty),*) $(-> $result:ty)?;)*) => {
        pub struct Functions {
            $(pub $name: unsafe extern "C" fn($($argument),*) $(-> $result)?,)*
        }

        impl Functions {
            /// # Safety
            /// `find` must give the function of that name in libibverbs or its C library.
            pub unsafe fn find<E>(find: impl Fn(&str) -> Result<usize, E>) -> Result<Functions, E> {
                Ok(Functions {
                    // SAFETY: the caller's promise.
                    $($name: unsafe {
                        std::mem::transmute::<usize, unsafe extern "C" fn($($argument),*) $(-> $result)?>(
                            find(stringify!($name))?,
                        )
                    },)*
                })
            }
        }
    };
}

functions! {
    fn __errno_location() -> *mut c_int;
    fn uselocale(isize) -> isize;
    fn ibv_get_device_list(*mut c_int) -> *mut *mut Device;
    fn ibv_free_device_list(*mut *mut Device);
    fn ibv_get_device_name(*mut Device) -> *const c_char;
    fn ibv_open_device(*mut Device) -> *mut Context;
    fn ibv_close_device(*mut Context) -> c_int;
    fn ibv_query_port(*mut Context, u8, *mut PortAttr) -> c_int;
    fn _ibv_query_gid_ex(*mut Context, u32, u32, *mut GidEntry, u32, usize) -> c_int;
    fn ibv_alloc_pd(*mut Context) -> *mut Pd;
    fn ibv_dealloc_pd(*mut Pd) -> c_int;
    fn ibv_reg_mr(*mut Pd, *mut c_void, usize, c_int) -> *mut Mr;
    fn ibv_dereg_mr(*mut Mr) -> c_int;
    fn ibv_create_cq(*mut Context, c_int, usize, usize, c_int) -> *mut Cq;
    fn ibv_destroy_cq(*mut Cq) -> c_int;
    fn ibv_create_qp(*mut Pd, *mut QpInitAttr) -> *mut Qp;
    fn ibv_modify_qp(*mut Qp, *const QpAttr, c_int) -> c_int;
    fn ibv_destroy_qp(*mut Qp) -> c_int;
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;
    use std::mem::offset_of;
    use std::process::{Command, Stdio};

    macro_rules! fields {
        ($($ours:ident $theirs:literal: $($field:ident $(in $within:literal)?),*;)*) => {
            [$($((
                format!("offsetof(struct {}, {}{})", $theirs, concat!($($within)?), stringify!($field)),
                offset_of!($ours, $field),
            )),*),*]
        };
    }

    macro_rules! constants {
        ($($name:ident)*) => { [$((format!("IBV_{}", stringify!($name)), $name as usize)),*] };
    }

    #[test]
    fn every_declaration_agrees_with_the_header() {
        let fields = fields! {
            Context "ibv_context": poll_cq in "ops.", post_send in "ops.", cmd_fd, async_fd;
            Qp "ibv_qp": qp_num;
            Mr "ibv_mr": lkey, rkey;
            PortAttr "ibv_port_attr": state, active_mtu, gid_tbl_len, lid, link_layer;
            GidEntry "ibv_gid_entry": gid, gid_index, gid_type;
            GlobalRoute "ibv_global_route": dgid, sgid_index, hop_limit;
            AhAttr "ibv_ah_attr": grh, dlid, is_global, port_num;
            QpCap "ibv_qp_cap": max_send_wr, max_recv_wr, max_send_sge, max_recv_sge, max_inline_data;
            QpInitAttr "ibv_qp_init_attr": send_cq, recv_cq, cap, qp_type;
            QpAttr "ibv_qp_attr": qp_state, path_mtu, rq_psn, sq_psn, dest_qp_num, qp_access_flags, ah_attr, max_rd_atomic,
                max_dest_rd_atomic, min_rnr_timer, port_num, timeout, retry_cnt, rate_limit;
            Sge "ibv_sge": addr, length, lkey;
            SendWr "ibv_send_wr": wr_id, next, sg_list, num_sge, opcode, send_flags, remote_addr in "wr.rdma.", rkey in "wr.rdma.";
            Wc "ibv_wc": wr_id, status;
        };
        let constants = constants! {
            PORT_ACTIVE LINK_LAYER_ETHERNET GID_TYPE_ROCE_V2 ACCESS_LOCAL_WRITE ACCESS_REMOTE_WRITE ACCESS_REMOTE_READ QPT_RC
            QPS_INIT QPS_RTR QPS_RTS QP_STATE QP_ACCESS_FLAGS QP_PKEY_INDEX QP_PORT QP_AV QP_PATH_MTU QP_TIMEOUT QP_RETRY_CNT
            QP_RNR_RETRY QP_RQ_PSN QP_MAX_QP_RD_ATOMIC QP_MIN_RNR_TIMER QP_SQ_PSN QP_MAX_DEST_RD_ATOMIC QP_DEST_QPN
            WR_RDMA_WRITE WR_RDMA_READ SEND_SIGNALED SEND_INLINE
        };
        let sizes = [
            ("gid_entry", size_of::<GidEntry>()),
            ("qp_init_attr", size_of::<QpInitAttr>()),
            ("qp_attr", size_of::<QpAttr>()),
            ("send_wr", size_of::<SendWr>()),
            ("wc", size_of::<Wc>()),
        ]
        .map(|(name, size)| (format!("sizeof(struct ibv_{name})"), size));
        let mut compiler =
            Command::new("cc").args(["-fsyntax-only", "-xc", "-"]).stdin(Stdio::piped()).spawn().unwrap();
        let mut source = compiler.stdin.take().unwrap();
        writeln!(source, "#include <infiniband/verbs.h>").unwrap();
        for (theirs, ours) in fields.into_iter().chain(constants).chain(sizes) {
            writeln!(source, "_Static_assert({theirs} == {ours}, \"{theirs}\");").unwrap();
        }
        drop(source);
        assert!(compiler.wait().unwrap().success());
    }
}
