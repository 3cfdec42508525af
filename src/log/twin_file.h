// A small file that changes several times a second, kept twice and written over in place.
//
// Replacing it by a rename commits the file system's journal, which holds up every sync of the log
// on that disk for milliseconds. Of two copies written in turn, a crash can tear only one.
#pragma once

#include <array>

#include "log/folder.h"

namespace freezeframe::storage {

// Every call blocks.
class TwinFile {
 public:
  TwinFile(const Folder& folder, std::string_view name)
      : folder_(folder), name_(name), twin_name_(name_ + ".twin") {}

  // After a failure, `recover` must come before the next save.
  Result<> save(Bytes payload) const;

  // The payload, with zeros after it, now durable in both copies. Fails as `not_found` if nothing
  // was ever saved, and as `damaged` if neither copy is good.
  Result<Bytes> recover() const;

  Result<> remove() const;
  std::array<std::string, 2> names() const { return {twin_name_, name_}; }

 private:
  Result<> write(const std::string& name, ByteSpan bytes) const;

  const Folder& folder_;
  std::string name_;
  std::string twin_name_;  // Written first.
};

}  // namespace freezeframe::storage
