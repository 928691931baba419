//! Finding and opening a port of an adapter.

use crate::Failure;
use crate::annex::{self, Era, Inside};
use crate::sys::{self, Context, Device, GidEntry, PortAttr};
use serde::{Deserialize, Serialize};
use std::ffi::CStr;
use std::fmt;
use std::net::{IpAddr, Ipv6Addr};
use std::os::fd::{FromRawFd, OwnedFd, RawFd};

/// All that another process of the machine needs to use the same one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Port {
    pub device: String,
    pub number: u8,
    /// For RoCE, its address and the index of that in its table.
    pub roce: Option<(Ipv6Addr, u8)>,
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}:{}", self.device, self.number)
    }
}

/// It is never closed.
#[derive(Clone)]
pub struct Adapter {
    pub(crate) context: *mut Context,
    pub(crate) era: Era,
    pub port: Port,
}

// SAFETY: libibverbs lets any thread use a context.
unsafe impl Send for Adapter {}
// SAFETY: as above.
unsafe impl Sync for Adapter {}

pub(crate) fn query(verbs: &Inside, context: *mut Context, port: u8) -> Option<PortAttr> {
    let mut found = PortAttr::default();
    // SAFETY: the context is open, and there is room for the answer.
    (unsafe { (verbs.ibv_query_port)(context, port, &mut found) } == 0).then_some(found)
}

fn with_devices<T>(
    action: impl FnOnce(&Inside, &[(String, *mut Device)]) -> Result<T, Failure>,
) -> Result<T, Failure> {
    let (verbs, mut count) = (annex::enter()?, 0);
    // SAFETY: the list has so many devices, which last until it is freed.
    unsafe {
        let list = (verbs.ibv_get_device_list)(&mut count);
        if list.is_null() {
            return Err(Failure::NoAdapter);
        }
        let named =
            |&device| (CStr::from_ptr((verbs.ibv_get_device_name)(device)).to_string_lossy().into(), device);
        let mut devices: Vec<(String, _)> =
            std::slice::from_raw_parts(list, count as usize).iter().map(named).collect();
        devices.sort();
        let result = if devices.is_empty() { Err(Failure::NoAdapter) } else { action(&verbs, &devices) };
        (verbs.ibv_free_device_list)(list);
        result
    }
}

fn open(verbs: &Inside, device: *mut Device) -> Result<*mut Context, Failure> {
    // SAFETY: the device is in a list that has not been freed.
    verbs.check("ibv_open_device", unsafe { (verbs.ibv_open_device)(device) })
}

/// Each way to use this port: none if it is down, one for InfiniBand, and one for each address of RoCE v2.
fn ways(verbs: &Inside, context: *mut Context, number: u8, port: &PortAttr) -> Vec<Option<(Ipv6Addr, u8)>> {
    let address = |index: u8| {
        let mut entry = GidEntry::default();
        // SAFETY: the context is open, and the entry has that size.
        let error = unsafe {
            (verbs._ibv_query_gid_ex)(
                context,
                number.into(),
                index.into(),
                &mut entry,
                0,
                size_of_val(&entry),
            )
        };
        (error == 0 && entry.gid_type == sys::GID_TYPE_ROCE_V2).then_some((entry.gid.into(), index))
    };
    match port.link_layer {
        _ if port.state != sys::PORT_ACTIVE => Vec::new(),
        sys::LINK_LAYER_ETHERNET => {
            (0..=u8::MAX).take(port.gid_tbl_len as usize).filter_map(address).map(Some).collect()
        }
        _ => vec![None],
    }
}

impl Port {
    /// The best that is active: InfiniBand, or else RoCE at the address `own`, or at another of IPv4. `wanted` is like `mlx5_0` or `mlx5_0:1`.
    pub fn choose(wanted: Option<&str>, own: IpAddr) -> Result<Port, Failure> {
        with_devices(|verbs, devices| {
            let (mut ports, mut failure) = (
                Vec::new(),
                wanted.map_or(Failure::NoActivePort, |name| Failure::NoSuchAdapter(name.into())),
            );
            for (name, device) in devices {
                if wanted.is_some_and(|wanted| wanted.split(':').next() != Some(name)) {
                    continue;
                }
                let Ok(context) = open(verbs, *device).inspect_err(|it| failure = it.clone()) else {
                    continue;
                };
                for (number, port) in (1..=u8::MAX).map_while(|it| Some((it, query(verbs, context, it)?))) {
                    if wanted.is_none_or(|wanted| wanted == name || wanted == format!("{name}:{number}")) {
                        failure = Failure::NoActivePort;
                        let ways = ways(verbs, context, number, &port).into_iter();
                        ports.extend(ways.map(|roce| Port { device: name.clone(), number, roce }));
                    }
                }
                // SAFETY: nothing was made with it.
                unsafe { (verbs.ibv_close_device)(context) };
            }
            let drawbacks = |port: &Port| {
                port.roce.map(|(it, _)| {
                    (it.to_canonical() != own, it.to_ipv4_mapped().is_none(), it.is_unicast_link_local())
                })
            };
            ports.into_iter().min_by_key(drawbacks).ok_or(failure)
        })
    }
}

impl Adapter {
    pub fn open(port: &Port) -> Result<Adapter, Failure> {
        with_devices(|verbs, devices| {
            let found = devices.iter().find(|(name, _)| *name == port.device);
            let (_, device) = found.ok_or_else(|| Failure::NoSuchAdapter(port.to_string()))?;
            Ok(Adapter { context: open(verbs, *device)?, era: Era::now(), port: port.clone() })
        })
    }

    /// Gives `renumber` its two descriptors, and uses the numbers that it returns, which must stay open. After a failure it is of no use.
    pub fn renumber(
        self,
        renumber: impl FnOnce([OwnedFd; 2]) -> Option<[RawFd; 2]>,
    ) -> Result<Adapter, Failure> {
        // SAFETY: both are public fields, of which the libraries keep no other copy.
        unsafe {
            let context = &mut *self.context;
            let numbers = renumber([context.cmd_fd, context.async_fd].map(|it| OwnedFd::from_raw_fd(it)));
            [context.cmd_fd, context.async_fd] = numbers.unwrap_or([-1; 2]);
            numbers.map(|_| self).ok_or(Failure::NoDescriptors)
        }
    }
}
