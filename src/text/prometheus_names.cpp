#include "text/prometheus_names.h"

#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include <algorithm>

namespace freezeframe {
namespace {

bool is_word_byte(char byte) { return absl::ascii_isalnum(byte) || byte == '_'; }

bool may_begin_a_name(char byte) { return absl::ascii_isalpha(byte) || byte == '_'; }

}  // namespace

std::string metric_name_of(std::string_view channel) {
  std::string name;
  for (std::size_t at = 0; at < channel.size(); ++at) {
    const char byte = channel[at];
    if (at == 0 ? may_begin_a_name(byte) : is_word_byte(byte)) {
      name += byte;
    } else if (byte == '.' && at + 1 < channel.size() && may_begin_a_name(channel[at + 1])) {
      name += ':';
    } else {
      name += fmt::format(":{:03}", static_cast<unsigned char>(byte));
    }
  }
  return name;
}

std::string label_name_of(std::string_view tag_key) {
  if (!tag_key.empty() && absl::ascii_isalpha(tag_key[0]) && tag_key != sensor_label &&
      std::ranges::all_of(tag_key, is_word_byte))
    return std::string(tag_key);
  std::string name = "_tag_";
  for (const char byte : tag_key) {
    if (absl::ascii_isalnum(byte)) {
      name += byte;
    } else {
      name += fmt::format("_{:02x}", static_cast<unsigned char>(byte));
    }
  }
  return name;
}

}  // namespace freezeframe
