#include "history/blocks/loose_notes.h"

#include <boost/algorithm/hex.hpp>
#include <charconv>

namespace freezeframe::storage {
namespace {

std::string name_of(const FileRef& file) {
  std::string name;
  boost::algorithm::hex_lower(serialize(file), std::back_inserter(name));
  return name;
}

std::optional<FileRef> file_named(const std::string& name) {
  Bytes bytes(name.size() / 2);
  for (std::size_t i = 0; i < bytes.size(); ++i)
    std::from_chars(&name[2 * i], &name[2 * i + 2], bytes[i], 16);
  const Result<FileRef> file = deserialize<FileRef>(bytes);
  return file && name_of(*file) == name ? std::optional(*file) : std::nullopt;
}

}  // namespace

Result<> LooseNotes::add(const FileRef& file) const {
  TRY(folder_.disk->create(folder_.path_of(name_of(file))));
  return {};
}

Result<std::vector<FileRef>> LooseNotes::list() const {
  std::vector<FileRef> files;
  const std::vector<std::string> names = TRY(folder_.disk->list(folder_.path));
  for (const std::string& name : names) {
    if (const std::optional<FileRef> file = file_named(name)) files.push_back(*file);
  }
  return files;
}

Result<> LooseNotes::remove(const FileRef& file) const {
  return folder_.disk->remove(folder_.path_of(name_of(file)));
}

}  // namespace freezeframe::storage
