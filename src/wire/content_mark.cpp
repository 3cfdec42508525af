#include "wire/content_mark.h"

namespace freezeframe {
namespace {

// The bits for the time are the lower, and are zero if the record has none of its own.
constexpr unsigned time_bits = 22;
constexpr std::uint64_t time_mask = (1U << time_bits) - 1;

}  // namespace

// Tokens carry this between releases, so it must never change.
std::uint64_t Token::content_of(SensorTime time, std::uint32_t flags,
                                std::span<const std::uint8_t> values) {
  const std::uint64_t of_values = checksum(values) % (content_max >> time_bits) + 1;
  if ((flags & flag::untimed) != 0) return of_values << time_bits;
  const auto nanos = static_cast<std::uint64_t>(time.time_since_epoch().count());
  return of_values << time_bits | (checksum(ByteSpan(), nanos) % time_mask + 1);
}

bool is_content_untimed(std::uint64_t content) {
  return content != 0 && (content & time_mask) == 0;
}

bool contents_agree(std::uint64_t one, std::uint64_t other) {
  if (one == 0 || other == 0) return true;
  const bool both_timed = !is_content_untimed(one) && !is_content_untimed(other);
  return both_timed ? one == other : one >> time_bits == other >> time_bits;
}

}  // namespace freezeframe
