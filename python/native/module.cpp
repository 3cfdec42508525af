#include "admin/audit.h"
#include "base/version.h"
#include "binding.h"
#include "freezeframe/token.h"
#include "runtime/clock.h"
#include "runtime/cluster/cluster_file.h"
#include "text/time_text.h"

namespace freezeframe::python {

py::object exception_for(ErrorCode code) {
  return py::module_::import("freezeframe.errors").attr("type_of")(name_of(code));
}

void raise(const py::object& exception, const std::string& message) {
  PyErr_SetString(exception.ptr(), message.c_str());
  throw py::error_already_set();
}

void raise(const Error& error) { raise(exception_for(error.code), error.message); }

PYBIND11_MODULE(_native, module) {
  module.attr("version") = release_version();

  py::class_<Buffer>(module, "Buffer", py::buffer_protocol()).def_buffer([](const Buffer& buffer) {
    static const std::uint8_t nothing = 0;  // NumPy takes a null pointer as a request to allocate.
    const auto* data = reinterpret_cast<const std::uint8_t*>(buffer.bytes.data());
    return py::buffer_info(data != nullptr ? data : &nothing, std::ssize(buffer.bytes),
                           !buffer.is_writable);
  });

  module.def("check_cluster_file",
             [](const std::string& path) { unwrap(read_cluster_file(path)); });
  module.def("parse_instant", [](const std::string& text, const std::string& zone) {
    return nanos(unwrap(parse_instant(text, unwrap(parse_zone(zone)), wall_now())));
  });
  module.def("parse_duration",
             [](const std::string& text) { return unwrap(parse_duration(text)).count(); });
  module.def("format_instant", [](std::int64_t at) { return format_instant(instant(at)); });
  module.def("read_token",
             [](std::int64_t at) { return format_token(Token::of_read(instant(at))); });

  module.def("audit", [](const std::string& cluster, const std::optional<std::string>& dataset) {
    return audit_as_json(without_gil([&] { return read_audit(cluster, dataset); }));
  });
  bind_catalog(module);
  bind_import(module);
  bind_reader(module);
  bind_changes(module);
  bind_notices(module);
  bind_ahead(module);
  bind_tables(module);
  bind_writer(module);
}

}  // namespace freezeframe::python
