#pragma once

#include <map>

#include "base/codec.h"

namespace freezeframe {

using Files = std::map<std::string, Bytes>;

// Takes the input for a list of harms: files are removed, cut, overwritten in places, or replaced
// by one another. Gives whether any was replaced, which unlike damage may leave no trace.
inline bool harm(Files& files, ByteSpan input) {
  bool replaced = false;
  for (codec::Reader in(input); !in.at_end() && !files.empty();) {
    const auto pick = [&] {
      return std::next(files.begin(), in.next<std::uint8_t>() % std::ssize(files));
    };
    const auto file = pick();
    Bytes& bytes = file->second;
    const std::size_t at = in.next<std::uint16_t>() % (bytes.size() + 1);
    switch (in.next<std::uint8_t>() % 8) {
      case 0:
        files.erase(file);
        break;
      case 1:
        bytes.resize(at);
        break;
      case 2:
        bytes = pick()->second;
        replaced = true;
        break;
      default:
        const ByteSpan patch = in.take(in.next<std::uint8_t>() % 32);
        bytes.resize(std::max(bytes.size(), at + patch.size()));
        std::copy(patch.begin(), patch.end(), bytes.data() + at);
    }
  }
  return replaced;
}

// Only a marker tells of a file that is cut or gone, and only its witness of a marker that is. So
// nothing can be demanded if all three are harmed.
inline bool leaves_no_trace(Files harmed, Files sound, const std::string& marker,
                            const std::string& witness) {
  if (harmed.contains(witness)) return false;
  sound.erase(witness);
  const auto its = harmed.extract(marker);
  const Bytes sound_marker = sound.extract(marker).mapped();
  return (!its || its.mapped() != sound_marker) && harmed != sound;
}

}  // namespace freezeframe
