#include "plain_values.h"

#include <cfloat>
#include <cmath>

namespace freezeframe::python {
namespace {

template <class T>
bool put(std::string& out, T value) {
  out.append(reinterpret_cast<const char*>(&value), sizeof value);
  return true;
}

bool put_float(std::string& out, ChannelType type, double value) {
  if (type == ChannelType::float64) return put(out, value);
  const bool overflows = std::isfinite(value) && std::abs(value) > FLT_MAX;
  return type == ChannelType::float32 && !overflows && put(out, static_cast<float>(value));
}

bool put_integer(std::string& out, ChannelType type, std::int64_t value) {
  const auto within = [&](std::int64_t least, std::int64_t most) {
    return least <= value && value <= most;
  };
  constexpr std::int64_t exact_in_float = std::int64_t{1} << FLT_MANT_DIG;
  constexpr std::int64_t exact_in_double = std::int64_t{1} << DBL_MANT_DIG;
  switch (type) {
    case ChannelType::int64:
      return put(out, value);
    case ChannelType::uint16:
      return within(0, UINT16_MAX) && put(out, static_cast<std::uint16_t>(value));
    case ChannelType::int16:
      return within(INT16_MIN, INT16_MAX) && put(out, static_cast<std::int16_t>(value));
    case ChannelType::int32:
      return within(INT32_MIN, INT32_MAX) && put(out, static_cast<std::int32_t>(value));
    case ChannelType::boolean:
      return within(0, 1) && put(out, static_cast<std::uint8_t>(value));
    case ChannelType::float32:
      return within(-exact_in_float, exact_in_float) && put(out, static_cast<float>(value));
    case ChannelType::float64:
      return within(-exact_in_double, exact_in_double) && put(out, static_cast<double>(value));
    default:
      return false;
  }
}

bool put_value(std::string& out, Field field, PyObject* value) {
  if (PyFloat_Check(value)) return put_float(out, field.type, PyFloat_AS_DOUBLE(value));
  if (PyLong_Check(value)) {
    int overflow = 0;
    const std::int64_t number = PyLong_AsLongLongAndOverflow(value, &overflow);
    return overflow == 0 && put_integer(out, field.type, number);
  }
  const bool text = field.type == ChannelType::text && PyUnicode_Check(value);
  const bool blob = field.type == ChannelType::blob && PyBytes_Check(value);
  if (!text && !blob) return false;
  const auto bytes = py::handle(value).cast<std::string_view>();
  if (text ? bytes.size() > field.size : bytes.size() != field.size) return false;
  if (text && bytes.find('\0') != std::string_view::npos) return false;
  out.append(bytes).append(field.size - bytes.size(), '\0');
  return true;
}

}  // namespace

PlainValues::PlainValues(const std::vector<Channel>& channels) {
  for (const Channel& channel : channels) channels_.emplace_back(channel.name, channel.field);
}

bool PlainValues::pack(py::handle values, std::string& out) const {
  if (!PyDict_CheckExact(values.ptr()) || py::len(values) != channels_.size()) return false;
  return std::ranges::all_of(channels_, [&](const auto& channel) {
    PyObject* value = PyDict_GetItem(values.ptr(), channel.first.ptr());
    return value != nullptr && put_value(out, channel.second, value);
  });
}

}  // namespace freezeframe::python
