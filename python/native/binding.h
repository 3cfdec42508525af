// What the parts of the extension module share.
//
// Arrays cross as plain buffers. pybind11 2.10's own NumPy support corrupts them under NumPy 2.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include "base/fail.h"
#include "freezeframe/catalog.h"
#include "tables/columns.h"

namespace freezeframe::python {

namespace py = pybind11;

void bind_ahead(py::module_& module);
void bind_catalog(py::module_& module);
void bind_changes(py::module_& module);
void bind_import(py::module_& module);
void bind_reader(py::module_& module);
void bind_notices(py::module_& module);
void bind_tables(py::module_& module);
void bind_writer(py::module_& module);

// The exception of freezeframe.errors that has this code.
py::object exception_for(ErrorCode code);
[[noreturn]] void raise(const py::object& exception, const std::string& message);
[[noreturn]] void raise(const Error& error);

template <class T>
T unwrap(Result<T> result) {
  if (!result) raise(result.error());
  return take_value(std::move(result));
}

// Once Python is exiting, it ends a daemon thread that asks for the lock by unwinding its stack,
// which aborts the process at the first destructor. So that thread waits here for the end.
template <class Take>
void take_gil_or_stay(Take take) {
  try {
    take();
  } catch (...) {
    for (;;) ::pause();
  }
}

class GilReleased {
 public:
  GilReleased() = default;
  GilReleased(const GilReleased&) = delete;
  GilReleased& operator=(const GilReleased&) = delete;
  ~GilReleased() {
    take_gil_or_stay([this] { PyEval_RestoreThread(state_); });
  }

 private:
  PyThreadState* state_ = PyEval_SaveThread();
};

// Lets other Python threads run during a call that blocks.
template <class Call>
auto without_gil(Call call) {
  return unwrap([&] {
    const GilReleased released;
    return call();
  }());
}

// Lets Ctrl-C end a long call. The exception passes through the library to the caller.
inline void check_signals() {
  std::optional<py::gil_scoped_acquire> held;
  take_gil_or_stay([&] { held.emplace(); });
  if (PyErr_CheckSignals() != 0) throw py::error_already_set();
}

inline Instant instant(std::int64_t nanos) { return Instant(Duration(nanos)); }
inline std::int64_t nanos(Instant instant) { return instant.time_since_epoch().count(); }

// Bytes, and whatever keeps them alive.
struct Buffer {
  std::shared_ptr<const void> owner;
  std::span<const std::byte> bytes;
  bool is_writable = false;  // Nothing else has them.

  template <class T>
  static Buffer of(std::vector<T> items) {
    const auto owner = std::make_shared<const std::vector<T>>(std::move(items));
    return {owner, std::as_bytes(std::span(*owner))};
  }

  static Buffer of(tables::ColumnBytes bytes, bool is_writable = false) {
    const auto owner = std::make_shared<tables::ColumnBytes>(std::move(bytes));
    return {owner, std::as_bytes(owner->span()), is_writable};
  }
};

// A contiguous Python buffer, seen as items of one type for as long as this lives.
template <class T>
class Items {
 public:
  explicit Items(const py::buffer& buffer) : info_(buffer.request()) {
    if (info_.ndim != 1 || info_.itemsize != sizeof(T) ||
        (info_.size > 1 && info_.strides[0] != sizeof(T))) {
      throw py::type_error("expected a contiguous array of one dimension");
    }
  }

  std::span<const T> span() const {
    return {static_cast<const T*>(info_.ptr), static_cast<std::size_t>(info_.size)};
  }

 private:
  py::buffer_info info_;
};

// A channel's name, type and size in bytes.
using ChannelTuple = std::tuple<std::string, std::string, std::uint32_t>;
using Tags = std::map<std::string, std::string>;

std::vector<Tag> tags_of(const Tags& tags);
std::vector<SensorSpec> specs_of(const std::vector<std::string>& names,
                                 const std::vector<ChannelTuple>& channels, const Tags& tags,
                                 double rate);

}  // namespace freezeframe::python
