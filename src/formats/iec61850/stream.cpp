#include "formats/iec61850/stream.h"

#include <fmt/format.h>

#include <boost/endian/conversion.hpp>

#include "formats/characters.h"

namespace freezeframe::formats::iec61850 {

std::string format_mac(std::uint64_t address) {
  std::array<std::uint8_t, 6> bytes{};
  boost::endian::store_big_u48(bytes.data(), address);
  return fmt::format("{:02x}", fmt::join(bytes, ":"));
}

std::string Stream::name() const {
  return to_utf8(id).value_or("") + (identity.simulated ? "~sim" : "");
}

const ControlBlock* Stream::find_block() const {
  const SclPtr& scl = port->options.scl;
  return scl ? scl->find(identity.protocol, id, identity.app_id, identity.revision) : nullptr;
}

const ControlBlock* Stream::begin_description() {
  const std::string revision = std::to_string(identity.revision);
  sensor = {.name = name(),
            .tags = {{"conf_rev", revision},
                     {"protocol", std::string(name_of(identity.protocol))},
                     {"appid", fmt::format("0x{:04x}", identity.app_id)},
                     {"sender", format_mac(identity.sender)}},
            .installation = {name(), "confRev " + revision}};
  if (identity.simulated) sensor.tags.push_back({"simulated", "true"});
  described = true;
  trouble.clear();
  const ControlBlock* block = find_block();
  if (block == nullptr) return nullptr;
  if (block->revision != identity.revision) {
    distrust_scl(fmt::format("it has confRev {}, and the frames {}", block->revision, revision));
  } else if (!block->attributes) {
    distrust_scl(block->attributes.error().message);
  }
  sensor.tags.push_back({"ied", to_utf8(block->ied).value_or("")});
  return trouble.empty() ? block : nullptr;
}

void Stream::distrust_scl(std::string_view why) {
  trouble =
      fmt::format("its channels have no names or scales, since the SCL does not fit it: {}", why);
}

}  // namespace freezeframe::formats::iec61850
