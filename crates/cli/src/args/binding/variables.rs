//! What the variables of other launchers, and of OpenMP, say about binding.

use super::BindingOptions;
use super::syntax::{self, BindTo, count};
use crate::words::{Result, refusal};

const BIND_TO: [&str; 3] =
    ["HYDRA_BINDING", "OMPI_MCA_hwloc_base_binding_policy", "PRTE_MCA_hwloc_default_binding_policy"];
const MAP_BY: [&str; 3] =
    ["HYDRA_MAPPING", "OMPI_MCA_rmaps_base_mapping_policy", "PRTE_MCA_rmaps_default_mapping_policy"];
const CPUS: [&str; 2] = ["SRUN_CPUS_PER_TASK", "SLURM_CPUS_PER_TASK"];
const OFF: [&str; 5] = ["0", "off", "no", "disable", "false"];

/// A program's.
#[derive(Clone, Copy)]
pub struct Variables<'a>(pub &'a dyn Fn(&str) -> Option<&'a str>);

impl<'a> Variables<'a> {
    /// Fills in what `given` leaves open.
    pub fn complete(self, given: &BindingOptions) -> Result<BindingOptions> {
        let mut options = given.clone();
        if options.map_by.is_none() {
            options.map_by = self.parse(&MAP_BY, syntax::map_by)?;
        }
        let mut cpus = None;
        if options.bind_to.is_none() {
            (options.bind_to, cpus) = match self.parse(&BIND_TO, syntax::bind_to)? {
                None => self.of_intel()?,
                bind_to => (bind_to, None),
            };
        }
        // Within a step, srun has set both to what it gave that one task.
        let is_for_srun = self.get("SLURM_CPU_BIND_TYPE").is_none()
            && !matches!(self.get("SLURM_CPU_BIND"), Some("quiet" | "verbose" | "q" | "v"));
        if options.bind_to.is_none() && cpus.is_none() && is_for_srun {
            options.bind_to = self.parse(&["SLURM_CPU_BIND"], syntax::bind_to)?;
        }
        if !options.has_count() {
            let of_slurm = self.parse(&CPUS, |text| count(text).ok_or("write a number of CPUs"))?;
            let of_openmp = self.threads().filter(|_| options.bind_to.is_none() && self.binds_threads());
            options.cpus_per_rank = cpus.or(of_slurm).or(of_openmp);
        }
        if options.map_by.is_none() && options.bind_to.is_some() | options.has_count() {
            let is_spread = matches!(self.get("I_MPI_PIN_ORDER"), Some("scatter" | "spread"));
            options.map_by = syntax::map_by("socket").ok().filter(|_| is_spread);
        }
        Ok(options)
    }

    fn of_intel(self) -> Result<(Option<BindTo>, Option<u32>)> {
        if self.is_off("I_MPI_PIN") {
            return Ok((Some(BindTo::None), None));
        }
        let domain = self.parse(&["I_MPI_PIN_DOMAIN"], |text| {
            let size = text.trim_end_matches(":compact").trim_end_matches(":platform");
            let masks = size.strip_prefix('[').and_then(|it| it.strip_suffix(']'));
            match (size, masks) {
                ("omp", _) if self.threads().is_none() => Ok((Some(BindTo::None), None)),
                ("omp", _) => Ok((None, self.threads())),
                _ if count(size).is_some() => Ok((None, count(size))),
                (_, Some(masks)) => syntax::bind_to(&format!("mask_cpu:{masks}")).map(|it| (Some(it), None)),
                (_, None) => syntax::bind_to(size).map(|it| (Some(it), None)),
            }
            .map_err(|_| "write omp, auto, a number, core, cache2, cache3, numa, socket or [MASK,...]")
        })?;
        if let Some(domain) = domain {
            return Ok(domain);
        }
        let listed = self.parse(&["I_MPI_PIN_PROCESSOR_LIST"], |text| match text {
            "all" => syntax::bind_to("hwthread"),
            "allcores" => syntax::bind_to("core"),
            "allsocks" | "allsockets" => syntax::bind_to("socket"),
            _ => {
                syntax::cpu_set(text).map(|cpus| BindTo::Listed(cpus.iter().map(|&cpu| vec![cpu]).collect()))
            }
        })?;
        Ok((listed.or(self.get("I_MPI_PIN").map(|_| BindTo::Auto)), None))
    }

    /// Whether OpenMP will bind threads to the first CPUs that the process has. Unbound ranks would all choose the same.
    fn binds_threads(self) -> bool {
        let names_cpus = self.get("GOMP_CPU_AFFINITY").is_some()
            || self.get("OMP_PLACES").is_some_and(|places| !places.starts_with(char::is_alphabetic));
        let by_intel = self
            .get("KMP_AFFINITY")
            .is_some_and(|it| ["compact", "scatter", "balanced"].iter().any(|way| it.contains(way)));
        let by_standard =
            self.get("OMP_PROC_BIND").or(self.get("OMP_PLACES")).is_some() && !self.is_off("OMP_PROC_BIND");
        (by_intel || by_standard) && !names_cpus
    }

    /// Over all levels of nesting.
    fn threads(self) -> Option<u32> {
        self.get("OMP_NUM_THREADS")?.split(',').try_fold(1u32, |all, level| all.checked_mul(count(level)?))
    }

    fn is_off(self, name: &str) -> bool {
        self.get(name).is_some_and(|value| OFF.contains(&&*value.to_ascii_lowercase()))
    }

    fn get(self, name: &str) -> Option<&'a str> {
        self.0(name).map(str::trim).filter(|value| !value.is_empty())
    }

    /// The first of `names` that is set.
    fn parse<T>(
        self,
        names: &[&str],
        parse: impl Fn(&str) -> std::result::Result<T, &'static str>,
    ) -> Result<Option<T>> {
        let Some((name, value)) = names.iter().find_map(|name| Some((name, self.get(name)?))) else {
            return Ok(None);
        };
        parse(value)
            .map(Some)
            .map_err(|advice| refusal!("{name}={value} is not understood. Unset it, or {advice}."))
    }
}
