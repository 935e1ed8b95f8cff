/** File operations that every module which stores data shares. */
package org.gridmarket.files;
