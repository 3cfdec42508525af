// A gateway's copy of the catalogue, beside its spool. With it, a gateway that ends while the
// directory is out can start again within its grace.
#pragma once

#include <filesystem>

#include "admin/admin.h"
#include "freezeframe/gateway.h"

namespace freezeframe::gateway {

// Of the directory's entries. Nothing if the bytes are damaged.
Bytes encode_catalog_copy(const std::vector<SharedBytes>& entries);
std::optional<std::vector<SharedBytes>> decode_catalog_copy(ByteSpan bytes);

// Without a spool and a slot it does nothing. Nor does it report errors, since nothing needs it.
class CatalogCopy {
 public:
  // `admin` has fetched nothing yet, or has been given to another of these.
  CatalogCopy(const GatewayOptions& options, Admin& admin);

  // If a run has only just died and the directory is silent, `admin` goes by what that run knew.
  // True if so. The directory is given a moment unless it is known to be silent. Then
  // any run's copy will do while the spool holds records, since a frontier may be waiting for them.
  bool recall(bool directory_is_silent = false);

  // Call it every second.
  void keep();

  // A run that stops with nothing spooled has closed its streams, so the next is in no hurry.
  void remove_unless_needed();
  void remove();

 private:
  Admin& admin_;
  std::string stem_;
  std::filesystem::path path_;
  Duration fresh_for_;
  std::uint64_t version_ = 0;  // As written.
};

}  // namespace freezeframe::gateway
