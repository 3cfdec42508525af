#include "export/zip.h"

#include <boost/crc.hpp>

#include "base/fail.h"

namespace freezeframe {
namespace {

constexpr std::uint32_t file_mark = 0x04034b50;
constexpr std::uint32_t entry_mark = 0x02014b50;
constexpr std::uint32_t end_mark = 0x06054b50;
constexpr std::uint16_t version = 10;
constexpr std::uint16_t first_day_of_1980 = 0x21;
constexpr std::size_t head_bytes_max = 1024;

template <class T>
std::string numbers(std::initializer_list<std::size_t> values) {
  std::string bytes;
  for (const std::size_t value : values) {
    for (std::size_t i = 0; i < sizeof(T); ++i) bytes += static_cast<char>(value >> (8 * i));
  }
  return bytes;
}

// What a file's head and its entry in the directory have in common.
std::string facts_of(const std::string& name, const std::string& content) {
  boost::crc_32_type crc;
  crc.process_bytes(content.data(), content.size());
  return numbers<std::uint16_t>({version, 0, 0, 0, first_day_of_1980}) +
         numbers<std::uint32_t>({crc.checksum(), content.size(), content.size()}) +
         numbers<std::uint16_t>({name.size(), 0});
}

}  // namespace

Result<> write_zip(const Files& files, const Output::Append& append) {
  std::size_t size = 0;
  for (const auto& [name, content] : files) size += content.size() + head_bytes_max;
  if (files.size() >= UINT16_MAX || size >= UINT32_MAX)
    return fail(ErrorCode::usage, "that is too much for one download: choose fewer sensors");
  std::string directory;
  std::size_t offset = 0;
  for (const auto& [name, content] : files) {
    const std::string facts = facts_of(name, content);
    directory.append(numbers<std::uint32_t>({entry_mark}))
        .append(numbers<std::uint16_t>({version}))
        .append(facts)
        .append(numbers<std::uint16_t>({0, 0, 0}))
        .append(numbers<std::uint32_t>({0, offset}))
        .append(name);
    const std::string head = numbers<std::uint32_t>({file_mark}).append(facts).append(name);
    TRY(append(head));
    TRY(append(content));
    offset += head.size() + content.size();
  }
  return append(directory + numbers<std::uint32_t>({end_mark}) +
                numbers<std::uint16_t>({0, 0, files.size(), files.size()}) +
                numbers<std::uint32_t>({directory.size(), offset}) + numbers<std::uint16_t>({0}));
}

}  // namespace freezeframe
