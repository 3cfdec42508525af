#include "formats/iec61850/stream.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/glob.h"
#include "formats/characters.h"

namespace freezeframe::formats::iec61850 {

std::string format_mac(std::uint64_t address) {
  std::array<std::uint8_t, 6> bytes{};
  boost::endian::store_big_u48(bytes.data(), address);
  return fmt::format("{:02x}", fmt::join(bytes, ":"));
}

bool PortOptions::wants(std::string_view id) const {
  return streams.empty() || std::ranges::any_of(streams, [&](const std::string& glob) {
           return glob == id || glob_matches(glob, std::string(id));
         });
}

std::string Stream::name() const {
  return to_utf8(id).value_or("") + (identity.simulated ? "~sim" : "");
}

Scl::Found Stream::find_block(std::uint64_t sent_to) const {
  const SclPtr& scl = port->options.scl;
  const Address address{identity.app_id, sent_to != 0 ? std::optional(sent_to) : std::nullopt};
  return scl ? scl->find(identity.protocol, id, address, identity.revision) : Scl::Found();
}

bool Stream::is_also_sent_to(std::uint64_t other) {
  if (other != other_destination_ && find_block(other) != find_block(destination)) return false;
  other_destination_ = other;
  return true;
}

const ControlBlock* Stream::begin_description() {
  const std::string revision = std::to_string(identity.revision);
  sensor = {.name = name(),
            .tags = {{"conf_rev", revision},
                     {"protocol", std::string(name_of(identity.protocol))},
                     {"appid", fmt::format("0x{:04x}", identity.app_id)},
                     {"sender", format_mac(identity.sender)}},
            .installation = {name(), "confRev " + revision}};
  if (port->options.scl && port->options.scl->has_several(identity.protocol, id) &&
      destination != 0)
    sensor.tags.push_back({"destination", format_mac(destination)});
  if (identity.simulated) sensor.tags.push_back({"simulated", "true"});
  described = true;
  trouble.clear();
  other_destination_ = 0;
  const auto [block, is_only, doubt] = find_block(destination);
  if (!doubt.empty()) distrust_scl(doubt);
  if (block == nullptr) return nullptr;
  if (block->revision != identity.revision) {
    distrust_scl(fmt::format("it has confRev {}, and the frames {}", block->revision, revision));
  } else if (!block->attributes) {
    distrust_scl(block->attributes.error().message);
  }
  if (is_only) sensor.tags.push_back({"ied", to_utf8(block->ied).value_or("")});
  return trouble.empty() ? block : nullptr;
}

void Stream::distrust_scl(std::string_view why) {
  trouble =
      fmt::format("its channels have no names or scales, since the SCL does not fit it: {}", why);
}

}  // namespace freezeframe::formats::iec61850
